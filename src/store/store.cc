#include "store/store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

#include "store/page_reader.h"
#include "store/scrubber.h"
#include "store/stripe_writer.h"

namespace floe {
namespace {

constexpr size_t kMaxInlineBlobSize = 2048;
constexpr size_t kBlobReadAheadStripeCount = 4;
/// One stripe that compresses to half, after any others, raises the ratio above this.
constexpr double kMinExpectedRatio = 1.125;
/// Below the silence after which a verification gives up on a holder, by the time of about one ping.
constexpr Duration kRetriedHolderSilence = 6s;

/// Returns `bytes` extended with zeros to whole pages.
Buffer pad_to_pages(const Buffer& bytes) {
  return store::extend_with_zeros(bytes, count_pages(bytes.size()) * kPageSize);
}

StripeHealth summarize_inspection(const store::StripeReader::Inspection& inspection) {
  StripeHealth health{.redundancy = static_cast<int>(inspection.placement.shape.parity_count)};
  for (const Result<>& result : inspection.results) {
    health.damaged_fragment_count += result ? 0 : 1;
  }
  health.redundancy -= static_cast<int>(health.damaged_fragment_count);
  for (size_t index = 0; index < inspection.results.size(); ++index) {
    const Result<>& result = inspection.results[index];
    const bool awaits_migration = (inspection.migrating_fragments & store::to_mask(index)) != 0 &&
                                  health.redundancy >= 0 &&
                                  (result.has_error(ErrorCode::kNotFound) || inspection.placement.is_lost(index));
    if (!result && !awaits_migration) {
      health.problem += fmt::format("{}node {}: {}", health.problem.empty() ? "" : "; ",
                                    inspection.placement.holders[index], result.error().message);
    }
  }
  return health;
}

// Of equally good layouts the oldest is chosen, since the holders of a newer one may only not have their copies yet.
StripeHealth summarize_best_inspection(const std::vector<store::StripeReader::Inspection>& inspections) {
  std::vector<StripeHealth> healths(inspections.size());
  std::ranges::transform(inspections, healths.rbegin(), summarize_inspection);
  return *std::ranges::max_element(healths, {}, &StripeHealth::redundancy);
}

}  // namespace

struct Store::Components {
  Components(wire::Router& router, Random& random, ComputePool& compute, FragmentStorage& storage,
             Generation generation)
      : network(router.get_network()),
        compute(compute),
        messenger(router, generation),
        client(router),
        writer(client, router, random, compute, placement, storage, generation),
        reader(router, client, compute, placement),
        block_reader(messenger, client, reader),
        page_reader(compute, block_reader),
        service(messenger, client, compute, placement, storage, writer.get_window()),
        collector(messenger, client, placement, storage),
        migrator(messenger, client, placement, storage, reader, collector, service),
        scrubber(messenger, client, placement, storage, collector, migrator, service) {}

  Network& network;
  ComputePool& compute;
  store::Placement placement;
  wire::Messenger messenger;
  store::HolderClient client;
  store::StripeWriter writer;
  store::StripeReader reader;
  store::BlockReader block_reader;
  store::PageReader page_reader;
  store::HolderService service;
  store::GarbageCollector collector;
  store::Migrator migrator;
  store::Scrubber scrubber;
};

Store::Store(wire::Router& router, Random& random, ComputePool& compute, FragmentStorage& storage,
             Generation generation)
    : components_(std::make_unique<Components>(router, random, compute, storage, generation)) {}

Store::~Store() = default;

ComputePool& Store::get_compute() const { return components_->compute; }

void Store::set_placement(const wire::PlacementMapT& map) {
  if (map.version <= components_->placement.version) {
    return;
  }
  Result<store::Placement> placement = store::Placement::decode(map);
  if (!placement || placement->sets.size() < components_->placement.sets.size()) {
    spdlog::error("ignored placement map {}: {}", map.version, placement ? "it lacks sets" : placement.error().message);
    return;
  }
  components_->placement = *std::move(placement);
  components_->scrubber.handle_placement_change();
  for (const NodeId holder : components_->writer.update_placement()) {
    if (holder != components_->client.get_self()) {
      components_->network.connect(holder, Lane::kBulk);
      components_->network.connect(holder, Lane::kControl);
    }
  }
  placement_changed_.notify_all();
}

Future<> Store::wait_for_placement() {
  while (components_->placement.version == 0) {
    co_await placement_changed_.wait();
  }
  co_return Ok{};
}

void Store::set_epoch(Epoch epoch) {
  components_->writer.set_epoch(epoch);
  components_->collector.set_epoch(epoch);
}

void Store::set_buffer_limit(uint64_t byte_count) { components_->writer.get_window().set_size_limit(byte_count); }

void Store::set_compression_enabled(bool is_enabled) { components_->writer.set_compression_enabled(is_enabled); }

uint32_t Store::get_stripe_capacity() const { return components_->writer.get_stripe_capacity(); }

void Store::set_pending_page_count(uint64_t page_count) { components_->writer.set_pending_page_count(page_count); }

Future<> Store::wait_for_write_capacity() {
  return is_paused_ ? wait_for_resumed_write_capacity() : components_->writer.get_window().wait_for_capacity();
}

Future<> Store::wait_for_resumed_write_capacity() {
  while (is_paused_) {
    co_await resumed_.wait();
  }
  co_return co_await components_->writer.get_window().wait_for_capacity();
}

void Store::set_writes_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) && !is_paused) {
    resumed_.notify_all();
  }
}

void Store::set_reads_paused(bool are_reads_paused) { components_->service.set_reads_paused(are_reads_paused); }

void Store::close_stripes_later(std::vector<wire::Location> stripes) {
  post(guard([this, stripes = std::move(stripes)] {
    for (const wire::Location& stripe : stripes) {
      components_->writer.close_stripe(stripe);
    }
  }));
}

Future<wire::Location> Store::write_stripe(Buffer pages) {
  return complete_write(components_->writer.write_pages(std::move(pages)));
}

Future<std::optional<Buffer>> Store::compress_pages(Buffer pages, std::shared_ptr<ArenaAllocator> allocator) {
  return components_->writer.compress_pages(std::move(pages), std::move(allocator));
}

bool Store::expects_compression() const {
  const store::StripeCompressor* const compressor = components_->writer.find_compressor();
  return compressor != nullptr && compressor->get_ratio() >= kMinExpectedRatio;
}

Future<StripeContents> Store::compress_source(uint64_t page_count, PageSource source,
                                              std::shared_ptr<ArenaAllocator> allocator) {
  return components_->writer.find_compressor()->compress_source(page_count, std::move(source), std::move(allocator));
}

Future<wire::Location> Store::write_compressed_stripe(Buffer blocks, uint64_t page_count) {
  return complete_write(components_->writer.write_compressed_pages(std::move(blocks), page_count));
}

Future<wire::Location> Store::complete_write(Future<wire::Location> write) {
  Promise<wire::Location> promise;
  Future<wire::Location> future = promise.get_future();
  write.then(guard([this, promise = std::move(promise)](Result<wire::Location> stripe) mutable {
    promise.set(stripe);
    close_stripes_later(stripe ? std::vector{*stripe} : std::vector<wire::Location>());
  }));
  return future;
}

Future<Buffer> Store::read_pages(wire::Location first, uint32_t page_count) {
  co_await wait_for_placement();
  co_return co_await components_->page_reader.read_pages(first, page_count, store::BlockReader::Source::kAny);
}

Future<Buffer> Store::read_pages_from_disks(wire::Location first, uint32_t page_count) {
  co_await wait_for_placement();
  co_return co_await components_->page_reader.read_pages(first, page_count, store::BlockReader::Source::kDisks);
}

void Store::set_cache(StripeCache& cache, Function<StripeCache::Admission()> get_admission) {
  components_->block_reader.set_cache(cache);
  components_->writer.set_stripe_observer(
      [&cache, get_admission = std::move(get_admission)](const wire::Location& stripe, Buffer blocks) mutable {
        cache.add_stripe(stripe, std::move(blocks), get_admission());
      });
}

bool Store::may_holder_return(const wire::Location& location) const {
  return components_->placement.validate_stripe(location) &&
         std::ranges::any_of(components_->placement.locate_stripe(location), [this](const auto& placement) {
           return std::ranges::any_of(placement.holders,
                                      [this](NodeId holder) { return components_->client.has_departed(holder); });
         });
}

void Store::expedite_reads(uint64_t stripe_id) { components_->reader.expedite_reads(stripe_id); }

Future<wire::BlobT> Store::write_blob(Buffer bytes) {
  Promise<wire::BlobT> promise;
  Future<wire::BlobT> future = promise.get_future();
  write_blob_stripes(std::move(bytes))
      .then(guard([this, promise = std::move(promise)](Result<wire::BlobT> blob) mutable {
        promise.set(blob);
        close_stripes_later(blob ? blob->stripes : std::vector<wire::Location>());
      }));
  return future;
}

Future<wire::BlobT> Store::write_blob_stripes(Buffer bytes) {
  wire::BlobT blob;
  blob.size = bytes.size();
  if (bytes.size() <= kMaxInlineBlobSize) {
    blob.inline_bytes.assign(bytes.as_text().begin(), bytes.as_text().end());
    co_return std::move(blob);
  }
  co_await wait_for_placement();
  std::vector<Future<wire::Location>> writes;
  for (size_t offset = 0; offset < bytes.size();) {
    co_await wait_for_write_capacity();
    const Buffer part =
        bytes.slice(offset, std::min(bytes.size() - offset, components_->writer.get_full_stripe_size()));
    writes.push_back(components_->writer.write_blocks(pad_to_pages(part)));
    offset += part.size();
  }
  blob.stripes = co_await wait_for_all(std::move(writes));
  co_return std::move(blob);
}

Future<Buffer> Store::read_blob(wire::BlobT blob) {
  uint64_t page_count = 0;
  for (const wire::Location& stripe : blob.stripes) {
    page_count += stripe.stripe_page_count();
  }
  if (blob.stripes.empty() ? blob.size != blob.inline_bytes.size() : count_pages(blob.size) != page_count) {
    co_return make_error(ErrorCode::kInvalidArgument, "a blob of {} bytes has {} inline bytes and {} stored pages",
                         blob.size, blob.inline_bytes.size(), page_count);
  }
  if (blob.stripes.empty()) {
    co_return Buffer::copy_from(std::as_bytes(std::span(blob.inline_bytes)));
  }
  std::vector<Buffer> parts;
  std::deque<Future<Buffer>> reads;
  for (auto stripe = blob.stripes.begin(); parts.size() < blob.stripes.size(); reads.pop_front()) {
    for (; stripe != blob.stripes.end() && reads.size() < kBlobReadAheadStripeCount; ++stripe) {
      reads.push_back(read_pages_from_disks(*stripe, stripe->stripe_page_count()));
    }
    Buffer part = co_await std::move(reads.front());
    parts.push_back(std::move(part));
  }
  // A single part is a slice of a packet, with any alignment; a second one forces an aligned copy.
  parts.emplace_back();
  Function<Result<Buffer>()> concatenate = [parts = std::move(parts), size = blob.size]() -> Result<Buffer> {
    return store::concatenate_buffers(parts).slice(0, size);
  };
  co_return co_await get_compute().run_if_large<Buffer>(blob.size, std::move(concatenate));
}

void Store::retry_silent_holders() { components_->client.limit_silences(kRetriedHolderSilence); }

Future<StripeHealth> Store::verify_stripe(wire::Location stripe, std::vector<NodeId> absent_nodes) {
  co_await wait_for_placement();
  const auto inspections = co_await components_->reader.inspect_stripe(stripe, absent_nodes);
  components_->reader.send_repair_hints(stripe, inspections,
                                        [&](NodeId node) { return !std::ranges::binary_search(absent_nodes, node); });
  co_return summarize_best_inspection(inspections);
}

Future<StripeHealth> Store::check_stripe_presence(wire::Location stripe, std::vector<NodeId> present_nodes) {
  co_await wait_for_placement();
  const auto inspections = co_await components_->reader.inspect_indexes(stripe, present_nodes);
  components_->reader.send_repair_hints(stripe, inspections,
                                        [&](NodeId node) { return std::ranges::binary_search(present_nodes, node); });
  co_return summarize_best_inspection(inspections);
}

bool Store::has_damaged_fragments() const { return components_->scrubber.has_damaged_fragments(); }

void Store::require_scrub() { components_->scrubber.require_scrub(); }

bool Store::needs_sweep() const { return components_->scrubber.needs_sweep() || components_->writer.needs_new_epoch(); }

double Store::get_drain_rate() const { return components_->writer.get_drain_rate(); }

double Store::get_shared_drain_rate() const { return components_->writer.get_shared_drain_rate(); }

std::optional<double> Store::get_path_rate() const { return components_->writer.get_window().get_path_rate(); }

Future<> Store::probe_drain_rate() {
  co_await wait_for_placement();
  co_return co_await components_->writer.probe_drain_rate();
}

Future<> Store::refine_drain_rate(bool is_simultaneous) {
  return components_->writer.refine_drain_rate(is_simultaneous);
}

Future<> Store::verify_drain_rate(double required_rate, bool is_retry) {
  return components_->writer.verify_drain_rate(required_rate, is_retry);
}

void Store::set_checkpoint_active(bool is_active) { components_->writer.set_checkpoint_active(is_active); }

std::vector<wire::Location> Store::get_open_stripes() const { return components_->writer.get_open_stripes(); }

Future<> Store::mark_stripes(Epoch epoch, std::vector<wire::Location> stripes) {
  co_await wait_for_placement();
  co_return co_await components_->collector.mark_stripes(epoch, std::move(stripes));
}

Future<> Store::sweep_stripes(Epoch epoch, bool is_short_of_space) {
  Future<> sweep = components_->collector.sweep_stripes(epoch, is_short_of_space);
  components_->scrubber.handle_sweep();
  return sweep;
}

void Store::set_departed_nodes(std::vector<NodeId> nodes) { components_->client.set_departed_nodes(std::move(nodes)); }

std::shared_ptr<void> Store::permit_reads(const std::vector<NodeId>& holders) {
  return components_->client.permit_reads(holders);
}

void Store::suspect_holders(const std::vector<NodeId>& holders) {
  for (const NodeId holder : holders) {
    components_->client.suspect_holder(holder);
  }
}

void Store::cancel_calls(const std::vector<NodeId>& holders) {
  for (const NodeId holder : holders) {
    if (holder != components_->client.get_self()) {
      components_->client.cancel_calls(holder, fmt::format("node {} has restarted", holder));
    }
  }
}

void Store::set_migration_urgent(bool is_urgent) { components_->migrator.set_urgent(is_urgent); }

MigrationProgress Store::get_migration_progress() const { return components_->migrator.get_progress(); }

Future<> Store::migrate_fragments(MigrationStep step) {
  co_await wait_for_placement();
  co_return co_await components_->migrator.migrate_fragments(std::move(step));
}

}  // namespace floe
