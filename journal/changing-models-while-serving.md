# Changing models while serving

A new version of the model meant stopping every node. Nodes compare a digest of the model when they connect, and stop when another is published. That kept two tokenizers from meeting, at the price of an outage.

## A name keeps its meaning

Publications reach nodes at different times, so any rule that needs them to agree is wrong for a few seconds, or for as long as a partition lasts. The rule that needs no agreement is that a name means
one thing for as long as nodes run. The live settings carry a digest for every name that was ever published, and `publish` refuses to change one. A node that is behind can then only
lack a model, and never mistake one.

The handshake's digest could have been cut down to what is not about models. But stored settings of earlier releases hold it, and it is what stops a node that missed a forced change. So a running cluster
keeps the digest that it began with, which is its *lineage*, and each publication inherits it. One case stays open: a publication to a store that was just made anew has nothing to inherit from.
A fleet file that has only `[[models]]` has the same digest whatever they are, so on real engines it is not affected.

## Which model a real engine has

Until now the fleet's name for its model and the engine's own could differ. With several models that is dangerous. After `v1` is replaced by `v2`, a pod that restarts beside an old engine would take it
for `v2`, and the first engine to be examined defines a model's identity. So the engine's own name decides, and another name is allowed only for the model that the lineage began with, or
in a pod that was launched for a model.

## Aliases

| Way to keep a conversation on one model | Verdict |
|---|---|
| A table of conversations, shared by schedulers | Puts the store on a request's path |
| Asking the prefix index which model has the context | Tokenises once for each candidate, forgets on eviction, and would defeat a rollback |
| A hash of the conversation's opening, against cumulative weights | With three models, a change to one weight moves conversations between the other two |
| The same, by weighted rendezvous hashing | Chosen. Of 4,000 conversations, none left the new model when its share went from 10% to 50% |

The opening is the first user message. A system message is left out, because agents put the time in it. So a conversation under way does move when the weights change and it is among those that must.
Keeping it would need the table.

A resume cannot resolve the alias again, since the alias may have moved. Trying each model until the event id's signature fits would cost a rendering by an engine for each. So the id carries
a tag of its model. An unknown tag gets `503`, because this scheduler may only be behind. A test that damages every character of an id then got `503` where it expects `400`, so the tag has a checksum.

The campaign found one real bug, in its second seed. The tries of a call were known by a key that covered the prompt's tokens and the model. When an alias moved between two tries, they counted as two calls, and both
were billed. The key now covers what the client sent, which costs 23 µs for a body of 25 KB.

## Loading a tokenizer

It happens on a thread, and keys that the same publication revokes do not wait for it. Live, in one run on three busy cores, a model with a new tokenizer of 128,000 tokens was added under
a running stream, whose longest gap was 108 ms.
