#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "coherence/prediction/first_access_predictor.h"

namespace floe {

/// Maps whole chunks for a client whose faults follow no stream and no constant stride, and would each get a few pages.
/// That is common after a restore, a move or a cut, which leave the pages unmapped or write-protected.
///
/// A chunk is *dense* once such faults have got over an eighth of its pages. A chunk next to n dense ones counts as
/// dense at its first fault, except for one in about min(n, 32), which must show it again. So a pass that turns sparse
/// gets fewer extra chunks than it has used, and fewer than 32. The chunks ahead of a pass are loaded or copied here.
class ChunkMapper {
 public:
  ChunkMapper(Clock& clock, LocalPages& pages, const FrameCache& cache, const Writeback& writeback, PageAccess& access,
              WriteExtender& extender, FirstAccessPredictor& first_accesses)
      : clock_(clock),
        pages_(pages),
        cache_(cache),
        writeback_(writeback),
        access_(access),
        extender_(extender),
        first_accesses_(first_accesses) {}

  /// `fault` has got `run`, and has waited for a load or a grant unless `is_local`. Returns whether it counts as
  /// evidence, which it does not if it repeats a recent fault, or if memory is too short to fetch more.
  bool record_fault(const PageFault& fault, PageRun run, bool is_local);
  /// `run` was mapped after `fault` without a fault of its own.
  void record_predicted_run(const PageFault& fault, PageRun run);
  /// These follow a `record_fault` that returned true, in the `on_ready` of the request of `fault`.
  bool is_chunk_dense(const PageFault& fault) { return update_density(fault).density != Density::kSparse; }
  /// Calls `map` for the other pages of the chunk that allow the access at once, if the chunk is dense.
  void map_chunk_if_dense(const PageFault& fault, PageRun run, WriteExtender::Mapper map);
  void forget_client(ClientId client) { history_by_client_.erase(client); }

 private:
  enum class Density : uint8_t {
    kSparse,
    kSpread,  ///< Reads have reached half of its blocks, which justifies only the mapping of resident pages.
    kDense,
    kVeryDense,  ///< Also has over a quarter of some block's pages, which justifies frames for its zero pages.
  };
  struct Chunk {
    uint16_t fault_count = 0;
    uint16_t run_count = 0;
    Density density = Density::kSparse;
  };
  struct Accesses {
    PageSet pages;  ///< Those of the recorded faults and runs.
    absl::flat_hash_map<uint64_t, Chunk> chunks;
  };
  struct History {
    std::array<Accesses, 2> accesses_by_kind;
    TimePoint sample_start_time;
    uint64_t sample_fault_count = 0;  ///< Includes the faults that mapped chunks have saved.
  };
  struct Estimate {
    Density density = Density::kSparse;
    int64_t direction = 1;     ///< From the adjacent dense chunks to this one.
    int64_t dense_count = 0;   ///< Of those chunks.
    bool is_inferred = false;  ///< `density` is that of the adjacent chunk.
  };

  Accesses& get_accesses(const PageFault& fault) {
    return history_by_client_[fault.client].accesses_by_kind[static_cast<size_t>(fault.access)];
  }
  Estimate update_density(const PageFault& fault);
  /// Returns the recorded density of the chunk at `distance` from that of `fault`, if it still holds.
  Density get_density(const PageFault& fault, int64_t distance);
  Density measure_density(const PageFault& fault);
  void prefetch_chunks(const PageFault& fault, const Estimate& estimate);
  bool is_memory_short() const { return cache_.get_resident_count() > pages_.frames.get_limit() / 8 * 7; }

  Clock& clock_;
  LocalPages& pages_;
  const FrameCache& cache_;
  const Writeback& writeback_;
  PageAccess& access_;
  WriteExtender& extender_;
  FirstAccessPredictor& first_accesses_;
  absl::flat_hash_map<ClientId, History> history_by_client_;
};

}  // namespace floe
