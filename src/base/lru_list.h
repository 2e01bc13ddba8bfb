#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

namespace floe {

/// A set of keys in the order of their last use, with constant-time operations.
template <typename Key>
class LruList {
 public:
  bool empty() const { return order_.empty(); }
  size_t size() const { return order_.size(); }
  const Key& get_oldest() const { return order_.front(); }

  /// Inserts `key`, or moves it, as the newest.
  void touch(const Key& key) {
    if (order_.empty() || order_.back() != key) {
      order_.splice(order_.end(), order_, insert_as_oldest(key));
    }
  }

  /// Leaves a key that is already present where it is.
  auto insert_as_oldest(const Key& key) {
    const auto [position, is_new] = positions_.try_emplace(key);
    if (is_new) {
      position->second = order_.insert(order_.begin(), key);
    }
    return position->second;
  }

  void erase(Key key) {
    if (const auto position = positions_.extract(key)) {
      order_.erase(position.mapped());
    }
  }

 private:
  std::list<Key> order_;
  absl::flat_hash_map<Key, typename std::list<Key>::iterator> positions_;
};

}  // namespace floe
