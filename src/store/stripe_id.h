// A stripe id holds the epoch in which the stripe was begun, its writer and a sequence number. From the high bits:
//
//   up to kMaxShortEpoch:  26 bits of epoch        | 12 of writer | 26 of sequence, below 0b11 << 24
//   in later epochs:       26 high bits of epoch   | 12 of writer | 0b11 | 6 low bits of epoch | 18 of sequence
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace floe::store {

using StripeId = uint64_t;

inline constexpr int kWriterShift = 26;
inline constexpr int kEpochShift = 38;
inline constexpr int kLowEpochBitCount = 6;
inline constexpr int kLowEpochShift = 18;
inline constexpr uint32_t kLongEpochTag = 0b11U << (kLowEpochShift + kLowEpochBitCount);
inline constexpr Epoch kMaxShortEpoch = (1U << (64 - kEpochShift)) - 1;
/// No addition to a valid epoch overflows.
inline constexpr Epoch kMaxEpoch = UINT32_MAX - UINT16_MAX;

constexpr uint32_t get_max_sequence(Epoch epoch) {
  return (epoch <= kMaxShortEpoch ? kLongEpochTag : 1U << kLowEpochShift) - 1;
}

constexpr StripeId make_stripe_id(Epoch epoch, NodeId writer, uint32_t sequence) {
  if (epoch > kMaxShortEpoch) {
    sequence |= kLongEpochTag | ((epoch % (1U << kLowEpochBitCount)) << kLowEpochShift);
    epoch >>= kLowEpochBitCount;
  }
  return (StripeId{epoch} << kEpochShift) | (StripeId{to_index(writer)} << kWriterShift) | sequence;
}

constexpr Epoch get_epoch(StripeId id) {
  const auto high_bits = static_cast<Epoch>(id >> kEpochShift);
  const auto low_bits = static_cast<Epoch>((id >> kLowEpochShift) % (1U << kLowEpochBitCount));
  return (id & kLongEpochTag) == kLongEpochTag ? (high_bits << kLowEpochBitCount) | low_bits : high_bits;
}

constexpr NodeId get_writer(StripeId id) {
  return to_node_id((id >> kWriterShift) % (1U << (kEpochShift - kWriterShift)));
}

}  // namespace floe::store
