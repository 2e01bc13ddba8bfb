#pragma once

#include <array>
#include <bit>

#include "base/ids.h"
#include "base/pages.h"
#include "wire/store_format.fbs.h"

namespace floe {

enum class Role : uint8_t { kNone, kReader, kOwner };

/// Where an owner's page is, apart from its frame.
enum class Storage : uint8_t {
  kZero,      ///< Never written.
  kClean,     ///< At `location`.
  kDirty,     ///< Only in its frame.
  kFlushing,  ///< Unchanged since it was copied to the writeback slot whose number is `location.stripe()`.
};

/// The event that must arrive before anything else may change the page.
enum class Awaiting : uint8_t { kNothing, kReadGrant, kOwnershipGrant, kInvalidationAcks, kLoad };

/// One node's state for one page, apart from its location.
///
/// Invariants: a reader is resident; a dirty or flushing page is resident; a writable page is owned, dirty, has no
/// readers and is not among LocalPages::captured_pages.
struct PageState {
  /// For an owner, one of its readers. For a reader, the owner. Otherwise a hint of the owner. May be kNone.
  NodeId peer = NodeId::kNone;
  Role role : 2 = Role::kNone;
  Storage storage : 2 = Storage::kZero;
  Awaiting awaiting : 4 = Awaiting::kNothing;
  bool is_resident : 1 = false;
  bool is_writable : 1 = false;  ///< Changed only by PageTable.
  bool has_more_readers : 1 = false;
  /// Set only while the waiters of a failed load are told of it.
  bool is_unreadable : 1 = false;
  /// The last read, or write, of this page continued a sequential run, so the two pages are fetched together.
  bool continues_read : 1 = false;
  bool continues_write : 1 = false;
  /// The copy was released to `peer`, so the next read request must follow that release on the same link.
  bool must_ask_peer : 1 = false;
  bool padding : 1 = false;

  bool operator==(const PageState& other) const {
    return std::bit_cast<uint32_t>(*this) == std::bit_cast<uint32_t>(other);
  }

  bool is_owned() const { return role == Role::kOwner; }
  bool is_idle() const { return awaiting == Awaiting::kNothing; }
  bool has_readers() const { return is_owned() && peer != NodeId::kNone; }
  bool allows(Access access) const { return access == Access::kWrite ? is_writable : is_resident; }
  /// Whether `access` needs neither a grant nor a frame.
  bool is_local_for(Access access) const { return is_resident && (access == Access::kRead || is_owned()); }
  /// Whether the state only serves predictions, so that it may be discarded at any time.
  bool is_hint() const { return role == Role::kNone && is_idle() && !must_ask_peer; }
};
static_assert(std::has_unique_object_representations_v<PageState>, "operator== compares every bit");

struct PageEntry : PageState {
  /// Zero for a zero page that is owned, and unspecified for a page that is dirty or not owned.
  wire::Location location;
};

/// The entries of an aligned group of pages.
using EntryBlock = std::array<PageEntry, 64>;

}  // namespace floe
