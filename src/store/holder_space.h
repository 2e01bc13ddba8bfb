#pragma once

#include <cstddef>
#include <limits>
#include <vector>

namespace floe {

/// Dirty pages get the room up to this part of a disk. The rest is slack for manifests, stragglers and uneven filling.
inline constexpr double kMaxFillFraction = 0.9;

/// How many page bytes fit on disks with unequal room.
///
/// A stripe needs room on several disks of one set at once. The disks of a set are assumed to fill at equal rates. As
/// they become full its stripes narrow, and carry more parity for each page, until too few disks are left for one.
class HolderSpace {
 public:
  /// `free_sizes` has the bytes that each holder of the set can take.
  void add_set(std::vector<double> free_sizes);

  /// The page bytes that fit if no holder takes more than `share` bytes.
  double get_page_bytes(double share = std::numeric_limits<double>::infinity()) const;
  /// The bytes that the busiest holder takes of `page_bytes`, or of as many of them as fit.
  double find_share(double page_bytes) const;
  /// The page bytes that fit even if each set loses its two emptiest holders, or as many as leave it room for a stripe.
  double get_degraded_page_bytes(double share = std::numeric_limits<double>::infinity()) const;
  /// `find_share` after those losses.
  double find_degraded_share(double page_bytes) const;

 private:
  /// Each in ascending order.
  std::vector<std::vector<double>> sets_;
};

}  // namespace floe
