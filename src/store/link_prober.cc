#include "store/link_prober.h"

#include <algorithm>
#include <array>

#include "base/pages.h"
#include "store/erasure_code.h"
#include "store/layout.h"

namespace floe::store {
namespace {

constexpr uint64_t kMinProbeSize = uint64_t{64} << 10;
constexpr uint64_t kMaxProbeSize = uint64_t{4} << 20;
/// The last message adds its time at the receiver to a transfer, so each is a small part of it.
constexpr size_t kProbeMessageCount = 16;
constexpr double kProbeSeconds = 0.1;
constexpr double kLatencyBoundGrowth = 1.5;
constexpr Duration kProbeTimeout = 10s;
/// After this gap a throttled link does not make up for an earlier stall, and sends at most `kLinkBurst` ahead.
constexpr Duration kLinkProbeGap = 25ms;
constexpr Duration kLinkBurst = 2ms;

constexpr double kRepeatedProbeSeconds = 0.05;
constexpr uint64_t kMaxRepeatedProbeSize = uint64_t{16} << 20;
constexpr int kRepeatedProbeTransferCount = 4;

constexpr double kSustainedProbeSeconds = 0.5;
constexpr Duration kMaxSustainedProbeTime = 800ms;
constexpr uint64_t kMinSustainedMessageSize = uint64_t{16} << 10;
/// Messages double in size while they take less than this, so that few bytes are queued when a flush begins.
constexpr Duration kMaxSustainedMessageTime = 150ms;

Buffer make_zeros(uint64_t size) {
  Buffer zeros = Buffer::allocate(size);
  std::ranges::fill(zeros.span(), std::byte{0});
  return zeros;
}

/// Returns the seconds for each byte that this thread takes to copy, checksum and encode a stripe of about `size`
/// bytes.
double time_encoding(const Clock& clock, uint64_t size) {
  const StripeShape shape = StripeShape::fit(size / kPageSize, kMaxDataCount + kMaxParityCount);
  const TimePoint start = clock.now();
  const Buffer pages = Buffer::copy_from(make_zeros(shape.page_count * kPageSize).span());
  encode_stripe({}, shape, pages);
  return to_seconds(clock.now() - start) / static_cast<double>(pages.size());
}

}  // namespace

// The first transfer opens the links, and short ones measure only a burst. Of the last two the faster counts, since
// the probes of other nodes delay some.
Future<std::optional<double>> LinkProber::measure_rate(std::vector<NodeId> peers) {
  std::optional<double> rate;
  double previous_sample = 0;
  for (uint64_t size = kMinProbeSize; !peers.empty() && size <= kMaxProbeSize; size *= 2) {
    const Result<double> sample = co_await time_transfer(peers, size).as_result();
    if (!sample) {
      break;
    }
    // A rate that grows with the size measures a peer's latency, not the link.
    const bool is_latency_bound = *sample > kLatencyBoundGrowth * previous_sample;
    if (size > kMinProbeSize) {
      rate = std::max(*sample, std::exchange(previous_sample, *sample));
    }
    if (size > 2 * kMinProbeSize && static_cast<double>(size) / *rate >= kProbeSeconds && !is_latency_bound) {
      break;
    }
  }
  co_return rate;
}

// Over a fast link the processor limits a flush, so a sample includes the encoding, with no overlap. A rate counts once
// two successive samples have attained it, since one may have used a traffic shaper's burst.
Future<std::optional<double>> LinkProber::find_higher_rate(std::vector<NodeId> peers, double known_rate) {
  std::optional<double> rate;
  double previous_sample = 0;
  for (int index = 0; index < kRepeatedProbeTransferCount; ++index) {
    if (peers.empty() || window_.get_in_flight_bytes() != 0) {
      break;
    }
    const auto size = static_cast<uint64_t>(std::clamp<double>(
        std::max(known_rate, previous_sample) * kRepeatedProbeSeconds, kMinProbeSize, kMaxRepeatedProbeSize));
    const Result<double> link_rate = co_await time_transfer(peers, size).as_result();
    if (!link_rate) {
      break;
    }
    const double sample = 1 / (1 / *link_rate + time_encoding(client_.get_clock(), std::min(size, kMaxProbeSize)));
    const double confirmed_rate = std::min(sample, std::exchange(previous_sample, sample));
    if (confirmed_rate > rate.value_or(known_rate)) {
      rate = confirmed_rate;
    }
  }
  co_return rate;
}

Future<std::optional<double>> LinkProber::measure_sustained_rate(std::vector<NodeId> peers, size_t spare_count,
                                                                 double expected_rate, bool yields_to_stripes,
                                                                 double known_rate) {
  const double total_size = expected_rate * kSustainedProbeSeconds;
  const auto probe = std::make_shared<SustainedProbe>();
  probe->remaining_count = peers.size() - std::min(spare_count, std::min<size_t>(kMaxParityCount, peers.size() - 1));
  probe->yields_to_stripes = yields_to_stripes;
  probe->first_message_size = std::clamp(static_cast<uint64_t>(known_rate * kSustainedProbeSeconds) / peers.size(),
                                         kMinSustainedMessageSize, kMaxProbeSize);
  auto promise = std::make_shared<Promise<>>();
  Future<> completion = promise->get_future();
  for (const NodeId peer : peers) {
    send_part(probe, peer, static_cast<uint64_t>(total_size) / peers.size() + 1)
        .then([probe, promise](const Result<double>& result) {
          if (probe->remaining_count == 0) {
            return;
          }
          probe->lowest_rate = result ? std::min(probe->lowest_rate, *result) : 0;
          probe->remaining_count = result ? probe->remaining_count - 1 : 0;
          if (probe->remaining_count == 0) {
            promise->set(result ? Result<>(Ok{}) : Result<>(result.error()));
          }
        });
  }
  promise.reset();  // It owns this coroutine, which must therefore not own it.
  const Result<> result = co_await completion.as_result();
  const double rate = probe->lowest_rate * static_cast<double>(peers.size());
  const bool is_disturbed = yields_to_stripes && window_.get_in_flight_bytes() != 0;
  co_return !is_disturbed && result ? std::optional(rate) : std::nullopt;
}

Future<double> LinkProber::send_part(std::shared_ptr<SustainedProbe> probe, NodeId peer, uint64_t size) {
  const Clock& clock = client_.get_clock();
  const TimePoint start = clock.now();
  uint64_t sent_size = 0;
  uint64_t message_size = probe->first_message_size;
  while (sent_size < size && probe->remaining_count > 0 &&
         (sent_size == 0 || clock.now() - start < kMaxSustainedProbeTime)) {
    if (probe->yields_to_stripes && window_.get_in_flight_bytes() != 0) {
      co_return make_error(ErrorCode::kConflict, "a flush has begun");
    }
    message_size = std::min(message_size, size - sent_size);
    if (probe->zeros.size() < message_size) {
      probe->zeros = make_zeros(message_size);
    }
    const wire::WithPayload<wire::PingHolderRequestT> request{.payload = probe->zeros.slice(0, message_size)};
    const TimePoint send_time = clock.now();
    co_await client_.call<wire::HolderReplyT>(peer, request, kAnyGeneration, kProbeTimeout);
    sent_size += request.payload.size();
    if (clock.now() - send_time < kMaxSustainedMessageTime) {
      message_size = std::min(2 * message_size, kMaxProbeSize);
    }
  }
  co_return static_cast<double>(sent_size) / to_seconds(clock.now() - start + kLinkBurst);
}

Future<double> LinkProber::time_transfer(std::vector<NodeId> peers, uint64_t size) {
  Clock& clock = client_.get_clock();
  const wire::WithPayload<wire::PingHolderRequestT> request{.payload = make_zeros(size / kProbeMessageCount)};
  co_await sleep_for(clock, kLinkProbeGap);
  const TimePoint start = clock.now();
  std::vector<Future<wire::HolderReplyT>> replies;
  replies.reserve(kProbeMessageCount);
  for (size_t index = 0; index < kProbeMessageCount; ++index) {
    const NodeId peer = peers[index % peers.size()];
    replies.push_back(client_.call<wire::HolderReplyT>(peer, request, kAnyGeneration, kProbeTimeout));
  }
  co_await wait_for_all(std::move(replies));
  co_return static_cast<double>(size) / to_seconds(clock.now() - start + kLinkBurst);
}

}  // namespace floe::store
