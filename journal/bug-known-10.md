# known-10: no recovery from an overload at launch size (open)

- **Found by** the last run on 256 machines, in which failures rose to 26% after the gateways' restart.
- **Cause.** Unknown. [collapse-1](bug-collapse-1.md) is the suspect, and is fixed.
- **Check.** The same scenario [passes on one machine](../docs/scale.md#one-machine) at a twentieth of the size. That proves no fix: the fleet gives every host its own link, so no shared link saturated.
