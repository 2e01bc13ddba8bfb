#pragma once

#include <absl/container/btree_map.h>

#include <memory_resource>

namespace floe {

/// A set of small keys in the order of their last use. It is a circular list whose links are keys, so that an element
/// takes three keys of memory and no allocation of its own.
template <typename Key>
class LruList {
 public:
  bool empty() const { return links_.empty(); }
  size_t size() const { return links_.size(); }
  Key get_oldest() const { return oldest_; }
  /// Returns the key with `index` lower keys, in linear time. `index` is below `size`.
  Key get_key_at(size_t index) const { return std::next(links_.begin(), static_cast<ptrdiff_t>(index))->first; }
  /// Returns the lowest key that is not below `key`, or else the lowest of all. The list is not empty.
  Key find_next_key(Key key) const {
    const auto found = links_.lower_bound(key);
    return (found == links_.end() ? links_.begin() : found)->first;
  }

  /// Inserts `key`, or moves it, as the newest.
  void touch(Key key) {
    if (empty() || newest_ != key) {
      erase(key);
      link_between_ends(key);
      newest_ = key;
    }
  }

  /// Leaves a key that is already present where it is.
  void insert_as_oldest(Key key) {
    if (!links_.contains(key)) {
      link_between_ends(key);
      oldest_ = key;
    }
  }

  void erase(Key key) {
    const auto found = links_.find(key);
    if (found == links_.end()) {
      return;
    }
    const auto [older, newer] = found->second;
    links_.at(older).newer = newer;
    links_.at(newer).older = older;
    links_.erase(found);
    oldest_ = oldest_ == key ? newer : oldest_;
    newest_ = newest_ == key ? older : newest_;
  }

  void clear() {
    links_.clear();
    pool_.release();
  }

 private:
  struct Links {
    Key older;
    Key newer;
  };
  using Allocator = std::pmr::polymorphic_allocator<std::pair<const Key, Links>>;

  void link_between_ends(Key key) {
    if (empty()) {
      oldest_ = newest_ = key;
    }
    links_.emplace(key, Links{newest_, oldest_});
    links_.at(newest_).newer = key;
    links_.at(oldest_).older = key;
  }

  /// Keeps the tree's nodes together, so that each does not pin a page of the heap between buffers.
  std::pmr::unsynchronized_pool_resource pool_{{.max_blocks_per_chunk = 64}};
  absl::btree_map<Key, Links, std::less<>, Allocator> links_{Allocator(&pool_)};
  Key oldest_{};
  Key newest_{};
};

}  // namespace floe
