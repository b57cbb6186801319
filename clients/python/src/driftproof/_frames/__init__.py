"""The frames in which appends and renewals go to a door, and the rules for sending appends.

Nothing here has a clock or a socket. The Go package internal/net/wire defines the formats, and the tests check cases
that it has recorded.
"""
