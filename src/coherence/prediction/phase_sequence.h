#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace floe {

/// The recurrences of one page on one node, and a prediction of the next.
///
/// It predicts that the sequence continues as it did after the longest earlier match of its end. That covers a cycle of
/// any intervals with up to half of `kMaxLength` elements. Elements that were predicted take no memory.
class PhaseSequence {
 public:
  static constexpr size_t kMaxLength = 1024;

  struct Element {
    /// The phases from the page's arrival until its next one, and until another node writes it.
    uint32_t interval = 0;
    uint32_t lifetime = 0;

    bool operator==(const Element&) const = default;
  };

  std::optional<Element> predict_element() const;
  /// Returns whether its interval was predicted.
  bool append_element(Element element);
  std::optional<Element> remove_last_element();
  /// The elements in memory.
  size_t get_stored_count() const { return elements_.size(); }

 private:
  void store_predicted_elements();
  void find_cycle();

  std::vector<Element> elements_;
  /// The last `cycle_length_` of `elements_` repeat, or it is 0. So far `predicted_count_` elements have followed them.
  uint32_t cycle_length_ = 0;
  uint64_t predicted_count_ = 0;
};

}  // namespace floe
