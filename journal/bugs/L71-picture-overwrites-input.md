# L71: floe-ocean's picture overwrote an input

State: fixed

**Found by** an independent tester (a model). A relief named `ocean.png` was replaced by the picture of `--output ocean.nc`.

**Cause.** Only the NetCDF output was compared with the inputs.

**Fix.** The picture's path is compared too.

**Cost.** None.

**Test.** `test_picture_does_not_replace_an_input`.
