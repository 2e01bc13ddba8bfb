#pragma once

#include <span>
#include <string>

#include "base/result.h"
#include "ocean/model/model_view.h"
#include "ocean/model/sha256.h"

namespace floe::ocean {

/// What the output of a refined run needs, in memory that it does not own: a hash of each model row, and a sample of
/// the model on the relief's grid. Rows are added independently, so the result does not depend on the task count.
class Summary {
 public:
  /// A multiple of the page size.
  static size_t get_byte_count(const Grid& relief_grid, int refinement);

  /// `memory` has `get_byte_count` bytes, initially zero.
  Summary(const Grid& relief_grid, int refinement, void* memory);

  /// Adds `row` of the state after `step_count` steps. Fails if that is not finite.
  Result<> add_row(const ModelView& model, uint64_t step_count, int row) const;

  /// Each value is that of the model's cell or face nearest to the centre of the relief's cell or face.
  const ModelView& get_sample() const { return sample_; }
  std::span<Sha256> get_row_hashes() const { return row_hashes_; }
  /// Returns the SHA-256 of the row hashes, in hexadecimal.
  std::string compute_digest() const;

 private:
  int refinement_;
  ModelView sample_;
  std::span<Sha256> row_hashes_;
};

}  // namespace floe::ocean
