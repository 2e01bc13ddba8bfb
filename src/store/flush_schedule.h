#pragma once

#include <vector>

namespace floe {

/// The progress of a flush on holders that differ in rate and in free space.
///
/// Writers prefer the fast holders of a set, so those become full first, and the rest of the flush has only the rates
/// of the holders that still have room. The sets write in parallel.
class FlushSchedule {
 public:
  struct Holder {
    /// In disk bytes per second. It is positive.
    double rate = 1;
    double free_bytes = 0;
  };

  void add_set(std::vector<Holder> holders);

  /// The page bytes that are stored after `seconds`.
  double get_page_bytes(double seconds) const;
  /// The mean page bytes per second until `page_bytes`, or as many as fit, are stored. It is infinite unless
  /// `is_slowed_by` holds for that time.
  double find_slowed_rate(double page_bytes) const;
  /// Whether a set has written without one of its holders, which was full, by `seconds`.
  bool is_slowed_by(double seconds) const;
  /// The time at which no set has room for another stripe.
  double get_end_seconds() const;

 private:
  /// A period in which no holder of a set becomes full.
  struct Phase {
    double start_seconds = 0;
    double duration_seconds = 0;
    double page_rate = 0;
    /// Whether a holder of the set is full.
    bool is_slowed = false;
  };
  std::vector<Phase> phases_;
};

}  // namespace floe
