// A stripe id is, from the high bits, the epoch in which the stripe was begun, its writer and a sequence number.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace floe::store {

using StripeId = uint64_t;

inline constexpr int kSequenceBitCount = 26;
inline constexpr int kWriterBitCount = 12;
inline constexpr uint32_t kMaxSequence = (1U << kSequenceBitCount) - 1;
inline constexpr Epoch kMaxEpoch = (1U << (64 - kWriterBitCount - kSequenceBitCount)) - 1;

constexpr StripeId make_stripe_id(Epoch epoch, NodeId writer, uint32_t sequence) {
  return (((StripeId{epoch} << kWriterBitCount) | to_index(writer)) << kSequenceBitCount) | sequence;
}
constexpr Epoch get_epoch(StripeId id) { return static_cast<Epoch>(id >> (kWriterBitCount + kSequenceBitCount)); }
constexpr NodeId get_writer(StripeId id) { return to_node_id((id >> kSequenceBitCount) % (1U << kWriterBitCount)); }

}  // namespace floe::store
