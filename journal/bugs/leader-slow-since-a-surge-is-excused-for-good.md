# A leader that turned slow during a lasting surge was excused for good

## Found by

The simulation, and a reading of the code.

## How it showed

A leader whose delay began together with a rise in load stayed for as long as that load did.

## Cause

The followers learn how much time leading adds under load, and took the fault for that. The two look the same from outside.

## Fix

Only another leader can tell them apart. So an allowance that one leader alone has needed runs out after a minute, and that
leader hands over as a slow one does. If its successor needs the allowance too, it stands.

## Cost

Such a leader goes after a minute, and not after 3 s. A load under which every leader is over three times as late as its
followers causes one needless handover.

## Test

`TestAnAllowanceThatOneLeaderAloneNeedsRunsOut`.
