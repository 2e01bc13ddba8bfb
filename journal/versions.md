# Versions of what is stored and exchanged

**Problem.** FlatBuffers ignores unknown fields, and only the cut and link versions had risen. An earlier node rewrote its seal without the groups
([L720](bugs/L720-earlier-release-erases-groups.md)), obeyed half of a request ([L733](bugs/L733-earlier-node-restores-all-groups.md)), and
shared memory of another layout with a task ([H739](bugs/H739-earlier-libfloe-is-not-refused.md)).

| What | Version | Who refuses |
|---|---|---|
| The seal | 2 | Every node, before it touches any other file of the disk |
| The job snapshot, in cuts and backups | 2 | The node that loads it |
| Links | 9 | Both ends |
| The client socket, and the memory that a task gets through it | 2 | Both ends |
| The memory of an MPI rank and its agent | 0 | libfloe |

**The seal guards the disk.** It is the first file that any release reads, and every release exits on an unknown version. So one number, raised
whenever a release stores anything new, keeps earlier releases from all of it. Writing version 2 only once a record has a named group would have allowed a
downgrade of simple clusters, but each new field would need its own rule, which is the mistake that caused L720. There is no downgrade.

**The client socket.**

| Option | Result |
|---|---|
| A field in `AttachRequest` and `JoinGroupRequest` | Misses the commands, and an earlier node ignores the field. |
| A new message for a handshake | An earlier node answers an unknown type with "the node is starting", which clients retry for 30 s. |
| A longer envelope | `floe freeze` could no longer stop the nodes that an upgrade has left running. |
| The envelope's `lineage_id`, which the socket did not use | Chosen. Every request and reply carries the version, and earlier releases send a known constant. |

The node refuses a request of another version. An earlier node would not, so a client that has seen no reply yet pings before its first request.
That costs one round trip on the connections that did not already ping. A freeze, a safety query and a ping pass in both directions, and
`client_compatibility_test.cc` pins their encoding.

The rank's memory has not changed, so its version is the 0 that earlier agents leave at that offset.
