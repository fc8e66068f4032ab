# A21: One secret authenticates everything

**Status:** no bug

**Found by:** a model that read the manual

**What was reported.** Whoever holds the cluster's secret can pass for a node or the operator, and the secret cannot change in place.

**Why it is no bug.** That is the stated trust model, and no promise holds against the secret's holder. A pod makes the tokens, so separate secrets would not stop one from spoiling replies. Changing the secret in place would be a new feature. The manual says how to move to a second cluster.
