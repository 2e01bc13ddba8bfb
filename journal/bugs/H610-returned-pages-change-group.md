# H610: A node's loss rolled back a group that nobody had changed

State: partly fixed

- **Found by** seed 3100672 of the simulator with groups. The crash of the sole controller, which was suspected, played no part.
- **Cause.** A laptop that had written in one group returned all its idle pages to a mains node, also those of a group that it had not changed. The receiver must be marked as
  changed before it takes a page, since any node may write that page meanwhile. So its loss rolled that group back too, or needed `floe restore` if a plain client had written in it elsewhere.
- **Fix.** A laptop returns only the pages of the groups that it has changed. It keeps the others, which a drop takes from the cut.
- **What remains.** Before a suspend it still returns every page, since a halt permit and a checkpoint can do without it only if it owns none. A fix needs a transfer that fails unless the page is as in the cut.
- **Tests.** `LaptopWithSavedGroupTest`, whose case with a suspend is an expected failure.
