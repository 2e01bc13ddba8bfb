# L765: A Python call on a view of some fields overwrote the other fields

State: fixed

**Found by** an independent tester (a model). `client.write(cells[["u", "v"]], ...)` filled `depth` with bytes of the client's heap, and
`task.exchange` copied the peer's `depth`. `client.read(out=)` and `client.discard` had the same fault.

**Cause.** Such a view keeps the item size, with the other fields as gaps, and NumPy calls it contiguous. The package copied whole items.

**Fix.** `exchange` and `read` pass an array with gaps or reordered fields through a packed copy, and assign the fields with NumPy.
`write` and `discard` promise one atomic step for each page, so they refuse gaps, unless the type is the one with which the region was opened,
or that of one of its fields. An independent tester (a model) found the second case refused by the first fix.

| Option | Why not |
|---|---|
| Take the gaps of an aligned structure for padding | A small field fits into the padding between two others. |
| Compare with the type of `array.base` | NumPy collapses the chain of bases, to the region's bytes. |
| Send whole items, and assign only the view's fields | `cells[["u", "v"]]` sent to `cells[["depth", "u"]]` must match by position, as an assignment does. |

**Cost.** One more copy on each side for such arrays. Their padding is no longer sent, which a peer in another language must expect.

**Tests.** `tests/bindings/test_array_views.py`, with random types and views.
