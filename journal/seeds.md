# Seeds that follow the membership

**Problem.** A node's seeds were the founders, for good. On f58a96d a wiped node whose founders had left never rejoined, an invitation
named only dead machines, and a wiped sole founder could not export the region that its three invited nodes held. The simulator hid all of
this: its operator gave each node the present members as seeds at every start, and it destroyed only as many disks as the product's own
redundancy figure allowed. Without those two aids, and with unmounted and late disks, 9 of seeds 1 to 100 replaced a completed cut with an
empty cluster before there were creation tokens.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where are the members kept? | `members.json` beside `node.toml`. | Rewriting the seeds file: it is the operator's, may be shared, and an invitation has none. |
| From which records? | Those of a running leader, once published. | Any adopted record: an old seal would overwrite the list. Unpublished ones: a power cut can lose them, and a power-on would wait for a record that no disk has. |
| Whom does an invitation name? | Every machine with valid credentials, less those that a local node reports detached. | Only the status: the authority's directory is often on a machine without a node. |
| What does the file prove? | That a later record exists, so a power-on from an older one waits for its members. | Waiting for every silent seed: an invitation that was never used would block a small cluster. |
| Is it written for each cut? | Yes, since [L31](bugs/L31-old-disks-replace-newer-cut.md): that exposes every old disk. | Only when the members change, as at first. A deliberate return to copies of the disks then needed no `--without` while one node was off. |

## The model

`models/formation.pml` has 3,671,223 states, and Spin checks it in 39 s on a busy machine. With four nodes it did not finish in 100 s, so it has three, and
the limit of two lost disks is scaled to one. It fails without each of its 13 rules.

- Found by reading, and now a rule of the model: a node that was dropped long ago has an intact disk and a record in which it is a member. If the present members boot with their disks
  unmounted, every member of that record answers, and it restores its old cut. So the voters' member files count, not only the coordinator's.
- Wrong guess: to wait while those later members "have no record". The model showed an unmounted node fetching the stale record first, after
  which it has one. The rule compares disk ids instead.
- A sole founder that gets an old disk and also loses its member file cannot know that others joined. That remains a stated exception.
