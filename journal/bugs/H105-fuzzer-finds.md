# H105: A heartbeat's NaN was converted to an integer, and a link probe leaked

State: fixed

- **Found by:** The peer protocol's fuzzer, on its fixed inputs.
- **Cause:** `std::clamp` passes NaN on. The probe's coroutine owned the promise that it awaited.
- **Fix:** A `space_factor` of NaN counts as 0. Only the probe's callbacks own its promise.
- **Cost:** None.
- **Test:** `scripts/fuzz 0`.
