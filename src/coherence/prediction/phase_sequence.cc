#include "coherence/prediction/phase_sequence.h"

#include <algorithm>
#include <utility>

namespace floe {
namespace {

/// A longer cycle is trusted before it has repeated in full.
constexpr size_t kConvincingMatchLength = 12;

}  // namespace

std::optional<PhaseSequence::Element> PhaseSequence::predict_element() const {
  if (cycle_length_ == 0) {
    return std::nullopt;
  }
  return elements_[elements_.size() - cycle_length_ + predicted_count_ % cycle_length_];
}

bool PhaseSequence::append_element(Element element) {
  const std::optional<Element> prediction = predict_element();
  if (prediction == element) {
    ++predicted_count_;
    return true;
  }
  store_predicted_elements();
  elements_.push_back(element);
  const bool is_predicted = prediction && prediction->interval == element.interval;
  if (!is_predicted) {
    find_cycle();
  }
  return is_predicted;
}

std::optional<PhaseSequence::Element> PhaseSequence::remove_last_element() {
  store_predicted_elements();
  cycle_length_ = 0;
  if (elements_.empty()) {
    return std::nullopt;
  }
  const Element element = elements_.back();
  elements_.pop_back();
  return element;
}

void PhaseSequence::store_predicted_elements() {
  uint64_t count = std::exchange(predicted_count_, 0);
  if (count > kMaxLength) {
    count -= (count - kMaxLength) / cycle_length_ * cycle_length_;
  }
  for (; count > 0; --count) {
    const Element element = elements_[elements_.size() - cycle_length_];
    elements_.push_back(element);
  }
  if (elements_.size() > kMaxLength) {
    elements_.erase(elements_.begin(), elements_.end() - kMaxLength);
  }
}

// The Z algorithm on the reversed intervals: `match_lengths[lag]` is how many of the last ones equal those `lag`
// earlier.
void PhaseSequence::find_cycle() {
  const size_t size = elements_.size();
  const auto get_interval = [&](size_t age) { return elements_[size - 1 - age].interval; };
  std::vector<size_t> match_lengths(size);
  size_t furthest_lag = 0;
  cycle_length_ = 0;
  for (size_t lag = 1; lag < size; ++lag) {
    const size_t known_end = furthest_lag + match_lengths[furthest_lag];
    size_t length = lag < known_end ? std::min(known_end - lag, match_lengths[lag - furthest_lag]) : 0;
    while (lag + length < size && get_interval(length) == get_interval(lag + length)) {
      ++length;
    }
    match_lengths[lag] = length;
    furthest_lag = lag + length > known_end ? lag : furthest_lag;
    if (length >= std::min(lag, kConvincingMatchLength) && length > match_lengths[cycle_length_]) {
      cycle_length_ = static_cast<uint32_t>(lag);
    }
  }
}

}  // namespace floe
