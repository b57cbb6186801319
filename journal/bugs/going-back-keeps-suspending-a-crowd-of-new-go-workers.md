# After going back to 0.6.0, a crowd of rebuilt Go workers was suspended again and again

An independent test of the operator's tools found it. It has the cause, the fix, the cost and the test of [the renewals that a door of 0.6.0 dropped](run-kills-its-command-during-the-upgrade.md).
