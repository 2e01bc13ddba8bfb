#include "store/stripe_scatter.h"

#include <algorithm>

#include "base/probe.h"
#include "store/erasure_code.h"

namespace floe::store {
namespace {

/// A straggler takes this many times as long as the holders that have answered, in addition.
constexpr int kStragglerFactor = 2;

StripeShape get_shape(const wire::ScatterStripeRequestT& request) {
  return {request.stripe.stripe_page_count(), request.data_count,
          static_cast<uint32_t>(request.holders.size()) - request.data_count};
}

/// Collects the holders' replies. The continuations of the calls own it.
class ReplyCollector : public std::enable_shared_from_this<ReplyCollector> {
 public:
  ReplyCollector(Clock& clock, const wire::ScatterStripeRequestT& request)
      : clock_(clock),
        start_(clock.now()),
        min_straggler_delay_(from_seconds(request.straggler_seconds)),
        pending_holders_(request.holders),
        unsent_count_(request.holders.size()) {}

  Future<wire::ScatterReportT> get_report() { return promise_.get_future(); }

  /// Returns whether a fragment that the window has admitted is still needed.
  bool begin_fragment() {
    --unsent_count_;
    start_straggler_timer_if_due();
    return promise_.is_pending();
  }

  void add_reply(NodeId holder, const Result<wire::HolderReplyT>& reply) {
    if (!promise_.is_pending()) {
      return;
    }
    std::erase(pending_holders_, holder);
    if (reply) {
      report_.outcomes.emplace_back(reply->status, holder, 0);
      batch_duration_ = std::max<Duration>(batch_duration_, reply->status.batch_milliseconds() * 1ms);
      report_.disk_seconds = std::max(report_.disk_seconds, reply->disk_seconds);
    } else {
      add_failure(holder, reply.error().code);
    }
    if (!reply || pending_holders_.empty()) {
      promise_.set(std::move(report_));
    }
    start_straggler_timer_if_due();
  }

 private:
  void start_straggler_timer_if_due() {
    if (promise_.is_pending() && unsent_count_ == 0 && pending_holders_.size() <= kMaxParityCount &&
        min_straggler_delay_ > 0s && !has_straggler_timer_) {
      has_straggler_timer_ = true;
      clock_.schedule(
          std::max(min_straggler_delay_, kStragglerFactor * std::max(batch_duration_, clock_.now() - start_)),
          [self = shared_from_this()] { self->report_stragglers(); });
    }
  }

  void add_failure(NodeId holder, ErrorCode code) {
    report_.outcomes.emplace_back(wire::HolderStatus(), holder, static_cast<uint8_t>(code));
  }

  void report_stragglers() {
    if (promise_.is_pending()) {
      count_probe<"store.straggler">();
      for (const NodeId holder : pending_holders_) {
        add_failure(holder, ErrorCode::kTimeout);
      }
      promise_.set(std::move(report_));
    }
  }

  Clock& clock_;
  TimePoint start_;
  Duration min_straggler_delay_;
  /// The longest of the holders that have answered. A healthy holder may need two batches more than they did.
  Duration batch_duration_{};
  std::vector<NodeId> pending_holders_;
  size_t unsent_count_;
  bool has_straggler_timer_ = false;
  wire::ScatterReportT report_;
  Promise<wire::ScatterReportT> promise_;
};

}  // namespace

std::vector<Blocks> make_fragments(const ScatterRequest& request, bool is_for_relay) {
  StripeShape shape = get_shape(request.message);
  shape.parity_count = is_for_relay ? 0 : shape.parity_count;
  return encode_stripe(request.message.stripe, shape, request.payload);
}

std::vector<uint32_t> list_checksums(std::span<const Blocks> fragments) {
  std::vector<uint32_t> checksums;
  for (const Blocks& fragment : fragments) {
    checksums.insert(checksums.end(), fragment.checksums.begin(), fragment.checksums.end());
  }
  return checksums;
}

Result<std::vector<Blocks>> encode_relayed_stripe(const ScatterRequest& request) {
  const wire::ScatterStripeRequestT& message = request.message;
  FLOE_RETURN_IF_ERROR(validate_fragment_id(make_fragment_id(message.stripe, message.data_count, 0)));
  const StripeShape shape = get_shape(message);
  if (shape.parity_count > kMaxParityCount || message.checksums.size() != shape.page_count ||
      request.payload.size() != shape.page_count * kPageSize || !(message.straggler_seconds >= 0) ||
      std::ranges::max(message.holders) > NodeId::kLast) {
    return make_error(ErrorCode::kInvalidArgument, "malformed request for stripe {:#x}: {} pages, {} bytes, {} holders",
                      message.stripe.stripe(), shape.page_count, request.payload.size(), message.holders.size());
  }
  std::vector<Blocks> fragments = make_fragments(request, false);
  if (list_checksums(std::span(fragments).first(shape.data_count)) != message.checksums) {
    return make_error(ErrorCode::kDataLoss, "stripe {:#x} is corrupt: a block does not match its checksum",
                      message.stripe.stripe());
  }
  return fragments;
}

Future<wire::ScatterReportT> scatter_stripe(HolderClient& client, Generation generation,
                                            const wire::ScatterStripeRequestT& message, std::vector<Blocks> fragments) {
  const auto collector = std::make_shared<ReplyCollector>(client.get_clock(), message);
  for (uint32_t index = 0; index < fragments.size(); ++index) {
    wire::WithPayload<wire::WriteFragmentRequestT> write{.payload = fragments[index].bytes};
    write.message.id = make_fragment_id(message.stripe, message.data_count, index);
    write.message.layout_version = message.layout_version;
    write.message.checksums = std::move(fragments[index].checksums);
    const NodeId holder = message.holders[index];
    client
        .write_fragment(holder, std::move(write), generation, kWriteTimeout,
                        [collector] { return collector->begin_fragment(); })
        .then([collector, holder](Result<wire::HolderReplyT> reply) { collector->add_reply(holder, reply); });
  }
  return collector->get_report();
}

}  // namespace floe::store
