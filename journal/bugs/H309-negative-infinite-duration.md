# H309: A duration of minus infinity in a message was undefined behaviour

State: fixed

- **Found by** the fuzzer of the peer protocol, in a heartbeat.
- **Cause.** `from_seconds` saturated only upwards.
- **Fix.** It saturates in both directions, at no cost.
- **Test.** `DurationTest.ConversionSaturatesInBothDirections`.
