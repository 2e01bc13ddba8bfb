# W764: Fortran's `floe_exchange` of a structure's component copied nothing

State: fixed

**Found by** an independent tester (a model). `floe_exchange(task, floe_transfers(peer, cells(2, :)%temperature), ...)` returned `FLOE_OK`, and the
ghost row stayed zero.

**Cause.** For an array of components or complex parts, or any pointer that the same scope associates with one, gfortran passes a packed temporary to an
ordinary dummy array. `floe_transfers` kept its address beyond the call.

**Options,** each tried with gfortran 12.2 on `c(2, :)%t`, `z(2, :)%im`, a pointer `p => c%t`, and a section `p(2, :)`:

| Dummy argument | Result |
|---|---|
| Assumed rank or shape, `target` | A temporary in all four cases, which cannot be told from a contiguous private array |
| `bind(c)` | Right in three. For `p(2, :)` the address is wrong, and nothing in the C descriptor shows it. |
| `class(*)`, or `pointer, intent(in)` | No temporary. The component's offset is lost, but the descriptor's `span` shows all four cases. |
| An elemental function | Right in all four. But its result has the section's rank, which breaks `t = floe_transfers(peer, u(1, :, :))`, and takes 40 bytes for each element. |

**Fix.** The dummy is a pointer, so no compiler may copy. A plain array is now right also through a pointer that elsewhere points to a component. An array
that is no target, an expression and a whole assumed-size array no longer compile; the last one copied nothing. With gfortran, `floe_exchange`
refuses an array whose span exceeds its element size, and names the form that works: a list of the elements, each of which is a scalar.
The span is read from the descriptor, since for one element no stride shows it, and `-fcheck=bounds` forbids the address of a second.
`floe_allreduce` refuses a whole assumed-size array.

**Cost.** An independent tester (a model) found that gfortran 12 gives an associate name for a part of a pointer no `target` attribute, so that no longer compiles.
A `class(*)` dummy would accept it, but also expressions and whole assumed-size arrays, silently.

**Not covered.** gfortran accepts a vector subscript for a pointer dummy, against the standard, and passes a temporary. The manual excludes such sections.

**Test.** `test_fortran_exchanges_random_sections_or_refuses` compares 57 sections with the language's own assignment.
