# H51: A failed power-on ignored dropped holders that started late

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** A rack was dropped at the alarm, and booted 20 s late. With one other disk empty, the state stayed
  `restoring`.
- **Cause:** The restore probed dropped holders once, and they get no heartbeats.
- **Fix:** While a restore has failed, the leader keeps probing them, and repeats it when another one answers with its disk.
- **Test:** `Departure.FailedPowerOnContinuesWhenTheDroppedHolderStarts` in sim/departure_test.cc.
