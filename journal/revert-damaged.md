# Letting an operator revert a write that has no intact copy

## Problem

After a power loss that also destroys three body disks of seven, the keys that were being overwritten get 500. The disks are the same as after an acknowledged write and one unseen rollback,
so [no rule of the nodes is right for both](bug-power-loss-with-two-dead-disks-hides-object.md). The only remedy was to write those keys again, which needs their names and their content,
although four nodes hold an intact previous version.

## Options

| Option | Result |
|---|---|
| The command writes the previous content again | A plain write could replace a client's newer one. A conditional write cannot read the undecided key. |
| Every node forgets all its suspect marks | Also clears marks that protect a write which a returning disk still holds, and that the operator has not seen |
| The operator declares that the listed versions have failed | Chosen. Each node clears only its marks for those, and ordinary damage repair then does the rest. |

The declaration names versions, so it does nothing to a key that has been written or damaged again since the listing. Each node checks the key once more against all members. All must vote, and no
body disk that may hold the write may be merely unmounted. If a majority has damaged copies, the write has not failed, and clearing marks would not help, so the command only lists the key.

Before any mark is cleared, every node saves what is readable of its damaged copy in its quarantine. That is the only trace of a write that was acknowledged after all, and for a scan it is most of the content.

An undecided key is uncountable on a majority, so the command lists the damage of only a cover of the members, those with the least. The others are typically copying back whole disks.
