/*
 * The replacement of a replica through the shard's log: Generations, Retirements and Learner.
 * `./check` verifies it.
 *
 * A shard always has REPLICAS members. Machine m < REPLICAS is generation 0 of member m. Each spare
 * machine becomes the next generation of a member, or a duplicate of one of its machines. Addresses
 * are not modelled: any machine may call any other, so no address has to be current.
 *
 * A log is a set of entries, which are numbered as they are created. Each is the first of a term, a
 * booking or a replacement. A gate, an election and a commit each hear their whole quorum in one
 * step. recovery.pml checks the rules that make separate messages equivalent to that. A machine
 * accepts every incarnation that it has no reason to refuse, and learns a generation only where the
 * code must, since more knowledge only removes behaviours.
 *
 * A new generation starts empty, so nothing rests on what it has copied as a learner. Its disk does
 * not count as damaged. A duplicated member counts as damaged for good. A damaged disk is empty, or
 * has lost its last entry and every generation that it knew. A retired machine never stops.
 *
 * Bounds: REPLICAS, SPARES, MAX_TERM, MAX_RESTARTS, MAX_BOOKINGS.
 * With DUPLICATE, one spare may be a duplicate. With EXCLUSION, two of three may exclude the third.
 * With MOVE, a shard of three survives the loss of a member during a move: a leader may withdraw an
 * uncommitted replacement, and may be the only witness of the learner that it has admitted.
 * Each of these plants a bug: ACKNOWLEDGE_OWN_RETIREMENT, COUNT_RETIRING_VOTE, JOIN_UNCOMMITTED,
 * ACCEPT_RETIRED, FORGET_GENERATIONS, IGNORE_WITNESS_GENERATIONS, IGNORE_FOLLOWER_VIEWS,
 * LEARN_ONE_GENERATION, SKIP_SAVE_IN_GATE, VOTE_UNRECOVERED, WITHDRAW_COMMITTED,
 * WITNESS_UNCONFIRMED, WITNESS_ANY_PROCESS, WITNESS_AFTER_TWIN, EXCLUDE_BESIDE_SUCCESSION.
 */
#define MACHINES (REPLICAS + SPARES)
#define MAJORITY (REPLICAS / 2 + 1)
#define MAX_ENTRIES 8
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + \
  HAS(set, 5) + HAS(set, 6) + HAS(set, 7))
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define SELF machines[self]
#define OTHER machines[other]
#define FOR_MACHINES(index) for (index : 0 .. MACHINES - 1)
#define IS_RUNNING(index) (machines[index].role == FOLLOWER || machines[index].role == LEADER)
#define IS_MEMBER(index) (IS_RUNNING(index) || machines[index].role == GATE)
#define IS_RECOVERED(index) (IS_RUNNING(index) && machines[index].required == 0)
/* Orders logs by their last term, and then by their length. */
#define POSITION(index) (machines[index].lastTerm * (MAX_ENTRIES + 1) + COUNT(machines[index].log))
#ifdef ACCEPT_RETIRED
#define KNOWS_RETIRED(observer, index) false
#else
#define KNOWS_RETIRED(observer, index) ((machines[observer].generations & successors[index]) != 0)
#endif
#define ACCEPTS(observer, index) (!HAS(machines[observer].refused, index) && !KNOWS_RETIRED(observer, index))
#define AGREE(first, second) (memberOf[first] != memberOf[second] && ACCEPTS(first, second) && ACCEPTS(second, first))
#define HOLDS_RETIREMENT(observer, index) ((machines[observer].log & retirements[index]) != 0)
#ifdef ACKNOWLEDGE_OWN_RETIREMENT
#define DROPS_APPEND false
#else
#define DROPS_APPEND HOLDS_RETIREMENT(self, other)
#endif
#ifdef COUNT_RETIRING_VOTE
#define IGNORES_VOTE false
#else
#define IGNORES_VOTE HOLDS_RETIREMENT(self, other)
#endif
#ifdef VOTE_UNRECOVERED
#define REQUIRED_POSITION 0
#else
#define REQUIRED_POSITION OTHER.required
#endif
#ifdef JOIN_UNCOMMITTED
#define MAY_JOIN true
#else
#define MAY_JOIN HAS(committedGenerations, self)
#endif
#ifdef DUPLICATE
#define MAY_DUPLICATE (duplicatedMembers == 0 && spareCount < SPARES)
#else
#define MAY_DUPLICATE false
#endif
#ifdef EXCLUSION
#define MAY_EXCLUDE true
#else
#define MAY_EXCLUDE false
#endif

#ifdef MOVE
#define MAY_MOVE true
#else
#define MAY_MOVE false
#endif
#ifdef WITHDRAW_COMMITTED
#define IS_WITHDRAWABLE(entry) true
#else
#define IS_WITHDRAWABLE(entry) ((entryGenerations[entry] & SELF.generations) == 0)
#endif
#ifdef WITNESS_UNCONFIRMED
#define IS_SUCCESSION_CONFIRMED true
#else
#define IS_SUCCESSION_CONFIRMED OTHER.isSuccessionConfirmed
#endif
#ifdef EXCLUDE_BESIDE_SUCCESSION
#define AWAITS_SUCCESSOR false
#else
#define AWAITS_SUCCESSOR (OTHER.successor != 0)
#endif

/* A follower may have left the leader's term since it acknowledged. */
#define IS_ELIGIBLE(purpose) ((purpose == ALL_MEMBERS && IS_MEMBER(other)) || \
  (purpose == RECOVERED_WITNESSES && IS_RECOVERED(other)) || \
  (purpose == SOLE_WITNESS && (OTHER.excluded & ~BIT(memberOf[self])) != 0) || \
  (purpose == ADMITTING_LEADER && HAS(OTHER.successor, self) && IS_SUCCESSION_CONFIRMED) || \
  (purpose == VOTES && IS_RUNNING(other) && !IGNORES_VOTE && \
   POSITION(self) >= POSITION(other) && POSITION(self) >= REQUIRED_POSITION) || \
  (purpose == ACKNOWLEDGEMENTS && OTHER.hasAcknowledged && OTHER.lastTerm == SELF.term))
#define HAS_SAME(field, index) (machines[index].field == machines[index - 1].field)
/* Of two interchangeable machines, a step uses the second only together with the first. */
#define IS_REDUNDANT(index, chosen) (!MAY_EXCLUDE && !MAY_MOVE && index > 0 && index < REPLICAS && !HAS(chosen, index - 1) && \
  HAS_SAME(role, index) && HAS_SAME(term, index) && HAS_SAME(log, index) && HAS_SAME(required, index) && \
  HAS_SAME(generations, index) && HAS_SAME(savedGenerations, index) && HAS_SAME(refused, index) && \
  HAS_SAME(hasAcknowledged, index) && (successors[index] | successors[index - 1]) == 0 && \
  ((damaged | duplicatedMembers) & (BIT(index) | BIT(index - 1))) == 0)

mtype = { UNUSED, LEARNER, GATE, FOLLOWER, LEADER };
mtype = { ALL_MEMBERS, RECOVERED_WITNESSES, SOLE_WITNESS, ADMITTING_LEADER, VOTES, ACKNOWLEDGEMENTS };

/* A generation is named by its first machine, so a set of generations is a set of spares. */
typedef Machine {
  mtype role = UNUSED;
  byte term;
  byte lastTerm;
  byte log;
  byte required;          /* the gate's position, or 0 once the log has reached it */
  bit hasAcknowledged;    /* whether this incarnation has acknowledged its log */
  byte generations;
  byte savedGenerations;
  byte refused;           /* the machines whose present incarnation it has superseded */
  byte successor;         /* the set of the one learner whose gate it alone may witness */
  bit isSuccessionConfirmed;
  byte excluded           /* of a sole witness: the set of the one member that it has excluded */
}

Machine machines[MACHINES];
byte memberOf[MACHINES];
byte ownGeneration[MACHINES];    /* a set of one generation, or the empty set for generation 0 */
byte impliedGenerations[MACHINES]; /* that one and all that were committed before it */
byte successors[MACHINES];       /* the later generations of its member */
byte retirements[MACHINES];      /* the entries that name one of those */
byte entryTerms[MAX_ENTRIES];
byte entryGenerations[MAX_ENTRIES];
byte entryCount;
byte termsWithLeader;
byte committed;
byte commitTerm;                 /* the term in which `committed` last grew */
byte committedGenerations;
byte openedGenerations;
byte damaged;
byte duplicatedMembers;
byte spareCount;
byte restartCount;
byte bookingCount;
byte self;
byte other;
byte quorum;
byte cursor;
byte total;
byte learned;
byte logged;
byte isValid;

inline updateRecovery(index) {
  if
  :: POSITION(index) >= machines[index].required ->
     machines[index].required = 0;
     damaged = damaged & ~BIT(index)
  :: else
  fi
}

/*
 * A running replica saves the generations `learned` before it replies. One in its gate does so only
 * if its log holds the entry of one that it has not saved.
 */
inline learnGenerations(index) {
  machines[index].generations = machines[index].generations | learned;
#ifndef FORGET_GENERATIONS
  logged = 0;
#ifndef SKIP_SAVE_IN_GATE
  for (cursor : 0 .. MAX_ENTRIES - 1) {
    logged = logged | (HAS(machines[index].log, cursor) -> entryGenerations[cursor] : 0)
  }
#endif
  machines[index].savedGenerations =
    (IS_RUNNING(index) || (logged & machines[index].generations & ~machines[index].savedGenerations) != 0 ->
      machines[index].generations : machines[index].savedGenerations);
  logged = 0
#endif
}

/* Accepting one machine supersedes the duplicates of its generation, and ends its exclusion. */
inline acceptMachine(observer, accepted) {
#ifndef WITNESS_AFTER_TWIN
  FOR_MACHINES(cursor) {
    machines[observer].successor = machines[observer].successor &
      ~((cursor != accepted && memberOf[cursor] == memberOf[accepted]) << cursor)
  }
#endif
  learned = impliedGenerations[accepted];
  learnGenerations(observer);
  machines[observer].excluded = machines[observer].excluded & ~BIT(memberOf[accepted]);
  FOR_MACHINES(cursor) {
    machines[observer].refused = machines[observer].refused |
      (cursor != accepted && IS_RUNNING(cursor) && memberOf[cursor] == memberOf[accepted] &&
       ownGeneration[cursor] == ownGeneration[accepted]) << cursor
  }
}

inline enterGate() {
  FOR_MACHINES(cursor) {
#ifndef WITNESS_ANY_PROCESS
    /* Only the first incarnation of a learner has the id that its leader admitted. */
    machines[cursor].successor = machines[cursor].successor & ~((SELF.role != LEARNER) << self);
#endif
    machines[cursor].refused = machines[cursor].refused & ~BIT(self)
  }
  SELF.successor = 0;
  SELF.isSuccessionConfirmed = 0;
  SELF.role = GATE;
  SELF.hasAcknowledged = 0;
  SELF.refused = 0;
  SELF.excluded = 0;
  SELF.required = 0;
  SELF.generations = SELF.savedGenerations | impliedGenerations[self]
}

inline appendEntry(generation) {
  entryTerms[entryCount] = SELF.term;
  entryGenerations[entryCount] = generation;
  SELF.log = SELF.log | BIT(entryCount);
  SELF.lastTerm = SELF.term;
  entryCount++
}

/* Chooses up to `size` other machines that accept each other and are eligible for `purpose`. */
inline chooseQuorum(purpose, size) {
  FOR_MACHINES(other) {
    d_step {
      isValid = other != self && COUNT(quorum) < size && IS_ELIGIBLE(purpose) &&
        AGREE(self, other) && !IS_REDUNDANT(other, quorum | BIT(self));
      FOR_MACHINES(cursor) {
#ifdef IGNORE_FOLLOWER_VIEWS
        isValid = isValid && (!HAS(quorum, cursor) || memberOf[cursor] != memberOf[other])
#else
        /* Replicas in their gates need not accept each other yet. */
        isValid = isValid && (!HAS(quorum, cursor) || AGREE(cursor, other) ||
          (memberOf[cursor] != memberOf[other] && (!IS_RUNNING(cursor) || !IS_RUNNING(other))))
#endif
      }
      skip
    }
    if
    :: isValid -> quorum = quorum | BIT(other)
    :: skip
    fi
  }
}

/* A machine that a newer generation has followed into the shard must be part of no majority. */
inline verifyNoneRetired() {
  FOR_MACHINES(cursor) {
    assert(!HAS(quorum | BIT(self), cursor) || (successors[cursor] & openedGenerations) == 0)
  }
}

inline openGate() {
  d_step {
    total = 0;
#ifndef IGNORE_WITNESS_GENERATIONS
    FOR_MACHINES(other) {
      total = total | (HAS(quorum, other) -> machines[other].generations : 0)
    }
#endif
    /* A witness that is retired by what another one knows does not count. */
    isValid = (successors[self] & total) == 0;
    FOR_MACHINES(other) {
      isValid = isValid && (!HAS(quorum, other) || (successors[other] & total) == 0)
    }
    if
    :: isValid ->
       SELF.role = FOLLOWER;
       learned = total;
       learnGenerations(self);
       openedGenerations = openedGenerations | ownGeneration[self];
       FOR_MACHINES(other) {
         if
         :: HAS(quorum, other) ->
            acceptMachine(other, self);
            acceptMachine(self, other);
            SELF.refused = SELF.refused | OTHER.refused;
            SELF.term = MAX(SELF.term, OTHER.term);
            SELF.required = MAX(SELF.required, POSITION(other))
         :: else
         fi
       }
       updateRecovery(self)
    :: else
    fi
  }
}

inline becomeLeader() {
  d_step {
    total = SELF.term;
    FOR_MACHINES(other) {
      total = (HAS(quorum, other) -> MAX(total, OTHER.term) : total)
    }
    if
    :: total < MAX_TERM ->
       total++;
       FOR_MACHINES(other) {
         if
         :: HAS(quorum, other) -> OTHER.term = total; OTHER.role = FOLLOWER
         :: else
         fi
       }
       SELF.term = total;
       SELF.role = LEADER;
       assert((SELF.log & committed) == committed);
       assert(!HAS(termsWithLeader, total));
       verifyNoneRetired();
       termsWithLeader = termsWithLeader | BIT(total);
       appendEntry(0)
    :: else
    fi
  }
}

/* The learner is the process that asked, and the leader has superseded no machine of its member. */
inline beginSuccession(entry) {
  SELF.successor = entryGenerations[entry];
  SELF.isSuccessionConfirmed = 0;
  FOR_MACHINES(other) {
    if
    :: HAS(retirements[other], entry) && (HAS(SELF.excluded, memberOf[other]) || HAS(SELF.refused, other)) ||
       HAS(entryGenerations[entry], other) && OTHER.role != LEARNER -> SELF.successor = 0
    :: else
    fi
  }
}

/* The leader leaves its term, and drops its log from its own uncommitted replacement on. */
inline withdrawReplacement() {
  d_step {
    total = 0;
    for (cursor : 0 .. MAX_ENTRIES - 1) {
      if
      :: total == 0 && HAS(SELF.log, cursor) && entryGenerations[cursor] != 0 &&
         entryTerms[cursor] == SELF.term && IS_WITHDRAWABLE(cursor) -> total = cursor
      :: else
      fi
    }
    if
    :: total != 0 ->
       SELF.log = SELF.log & (BIT(total) - 1);
       SELF.role = FOLLOWER;
       SELF.hasAcknowledged = 0
    :: else
    fi
  }
}

inline commitEntries() {
  d_step {
    total = SELF.log;
    FOR_MACHINES(other) {
      total = (HAS(quorum, other) -> total & OTHER.log : total)
    }
    assert((total & committed) == committed || (total & committed) == total);
    if
    :: (total & ~committed) != 0 ->
       verifyNoneRetired();
       committed = total;
       commitTerm = SELF.term
    :: else
    fi;
    learned = 0;
    for (cursor : 0 .. MAX_ENTRIES - 1) {
      if
      :: HAS(total, cursor) && entryGenerations[cursor] != 0 ->
         learned = learned | entryGenerations[cursor];
         if
         :: MAY_MOVE && entryTerms[cursor] == SELF.term && (SELF.generations & entryGenerations[cursor]) == 0 ->
            beginSuccession(cursor)
         :: else
         fi;
#ifndef LEARN_ONE_GENERATION
         FOR_MACHINES(other) {
           impliedGenerations[other] =
             (ownGeneration[other] == entryGenerations[cursor] -> learned : impliedGenerations[other])
         }
#endif
      :: else
      fi
    }
    committedGenerations = committedGenerations | learned;
    learnGenerations(self)
  }
}

/* Machine `other` is a learner, or becomes one. */
inline proposeReplacement() {
  d_step {
    FOR_MACHINES(cursor) {
      retirements[cursor] = retirements[cursor] | HAS(successors[cursor], other) << entryCount
    }
    appendEntry(BIT(other))
  }
}

inline startLearner(member) {
  other = REPLICAS + spareCount;
  spareCount++;
  FOR_MACHINES(cursor) {
    successors[cursor] = successors[cursor] | (machines[cursor].role != UNUSED && memberOf[cursor] == member) << other
  }
  OTHER.role = LEARNER;
  memberOf[other] = member;
  ownGeneration[other] = BIT(other);
  impliedGenerations[other] = BIT(other)
}

inline countDamagedMembers() {
  total = duplicatedMembers | BIT(memberOf[self]);
  FOR_MACHINES(cursor) {
    total = total | HAS(damaged, cursor) << memberOf[cursor]
  }
  total = COUNT(total)
}

inline dropLastEntry() {
  total = 0;
  for (cursor : 0 .. MAX_ENTRIES - 1) {
    total = (HAS(SELF.log, cursor) -> cursor : total)
  }
  SELF.log = SELF.log & ~BIT(total);
  SELF.lastTerm = 0;
  for (cursor : 0 .. MAX_ENTRIES - 1) {
    SELF.lastTerm = (HAS(SELF.log, cursor) -> entryTerms[cursor] : SELF.lastTerm)
  }
  SELF.term = SELF.lastTerm
}

inline takeLocalStep() {
  if
  :: IS_MEMBER(self) && restartCount < MAX_RESTARTS ->
     restartCount++;
     countDamagedMembers();
     if
     :: skip
     :: total < MAJORITY ->
        if
        :: SELF.log = 0; SELF.lastTerm = 0; SELF.term = 0
        :: dropLastEntry()
        fi;
        SELF.savedGenerations = 0;
        damaged = damaged | BIT(self)
     fi;
     enterGate()
  :: IS_MEMBER(self) && MAY_DUPLICATE ->
     countDamagedMembers();
     if
     :: total < MAJORITY ->
        other = REPLICAS + spareCount;
        spareCount++;
        duplicatedMembers = BIT(memberOf[self]);
        memberOf[other] = memberOf[self];
        ownGeneration[other] = ownGeneration[self];
        impliedGenerations[other] = impliedGenerations[self];
        successors[other] = successors[self];
        retirements[other] = retirements[self];
        self = other;
        enterGate()
     :: else
     fi
  :: SELF.role == LEARNER && MAY_JOIN -> enterGate()
  :: SELF.role == GATE ->
     if
     :: chooseQuorum(ALL_MEMBERS, REPLICAS - 1);
        isValid = COUNT(quorum) == REPLICAS - 1
     :: REPLICAS > 3 ->
        chooseQuorum(RECOVERED_WITNESSES, MAJORITY);
        isValid = COUNT(quorum) == MAJORITY
     :: MAY_EXCLUDE ->
        chooseQuorum(SOLE_WITNESS, 1);
        isValid = quorum != 0
     :: MAY_MOVE ->
        chooseQuorum(ADMITTING_LEADER, 1);
        isValid = quorum != 0
     fi;
     if
     :: isValid -> openGate()
     :: else
     fi
  :: IS_RECOVERED(self) && SELF.term < MAX_TERM && entryCount < MAX_ENTRIES ->
     chooseQuorum(VOTES, MAJORITY - 1);
     if
     :: COUNT(quorum) == MAJORITY - 1 -> becomeLeader()
     :: else
     fi
  :: SELF.role == LEADER ->
     chooseQuorum(ACKNOWLEDGEMENTS, MAJORITY - 1);
     if
     :: COUNT(quorum) == MAJORITY - 1 -> commitEntries()
     :: else
     fi
  :: SELF.role == LEADER && MAY_MOVE -> withdrawReplacement()
  :: SELF.role == LEADER && bookingCount < MAX_BOOKINGS && entryCount < MAX_ENTRIES ->
     bookingCount++;
     appendEntry(0)
  :: else
  fi
}

inline sendRequest() {
  if
  :: SELF.role == LEADER && IS_RUNNING(other) && memberOf[self] != memberOf[other] &&
     ACCEPTS(other, self) && OTHER.term <= SELF.term && !DROPS_APPEND ->
     OTHER.role = FOLLOWER;
     OTHER.term = SELF.term;
     OTHER.log = SELF.log;
     OTHER.lastTerm = SELF.lastTerm;
     OTHER.hasAcknowledged = 1;
     updateRecovery(other)
  :: SELF.role == LEADER && other < REPLICAS && other != memberOf[self] && spareCount < SPARES &&
     entryCount < MAX_ENTRIES ->
     total = other;
     startLearner(total);
     proposeReplacement()
  :: SELF.role == LEADER && OTHER.role == LEARNER && memberOf[other] != memberOf[self] &&
     entryCount < MAX_ENTRIES ->
     /* The learner asks a later leader again, unless that one holds the entry. */
     total = 0;
     for (cursor : 0 .. MAX_ENTRIES - 1) {
       total = total | (HAS(SELF.log, cursor) -> entryGenerations[cursor] : 0)
     }
     if
     :: !HAS(total, other) -> proposeReplacement()
     :: else
     fi
  :: SELF.successor != 0 && IS_RECOVERED(other) && AGREE(self, other) && OTHER.excluded == 0 &&
     SELF.term >= OTHER.term && POSITION(self) >= POSITION(other) ->
     /* The third member replies that it has saved the generation. */
     total = 0;
     FOR_MACHINES(cursor) {
       total = total | HAS(SELF.successor, cursor) << memberOf[cursor]
     }
     if
     :: !HAS(total, memberOf[other]) ->
        learned = SELF.generations;
        learnGenerations(other);
        SELF.isSuccessionConfirmed = 1
     :: else
     fi
  :: MAY_EXCLUDE && IS_RECOVERED(self) && IS_RECOVERED(other) && AGREE(self, other) && !AWAITS_SUCCESSOR &&
     SELF.term >= OTHER.term && POSITION(self) >= POSITION(other) ->
     /* Both supersede the third member, and `self` has reached the state of `other`. */
     total = 3 - memberOf[self] - memberOf[other];
     SELF.excluded = BIT(total);
     FOR_MACHINES(cursor) {
       SELF.refused = SELF.refused | (IS_RUNNING(cursor) && memberOf[cursor] == total) << cursor;
       OTHER.refused = OTHER.refused | (IS_RUNNING(cursor) && memberOf[cursor] == total) << cursor
     }
  :: else
  fi
}

/* A leader holds every entry that was committed in its term or an earlier one. */
inline verifyInvariants() {
  FOR_MACHINES(self) {
    assert(SELF.role != LEADER || SELF.term < commitTerm || (SELF.log & committed) == committed)
  }
}

init {
  atomic {
    /* Every replica holds the first entry of term 1, which machine 0 leads. */
    for (self : 0 .. REPLICAS - 1) {
      SELF.role = FOLLOWER;
      SELF.term = 1;
      SELF.lastTerm = 1;
      SELF.log = 1;
      SELF.hasAcknowledged = 1;
      memberOf[self] = self
    }
    machines[0].role = LEADER;
    entryTerms[0] = 1;
    entryCount = 1;
    termsWithLeader = BIT(1);
    committed = 1;
    commitTerm = 1;
    self = 0
  }
  do
  :: atomic {
       select (self : 0 .. MACHINES - 1);
       if
       :: SELF.role == UNUSED || IS_REDUNDANT(self, 0)
       :: else ->
          if
          :: takeLocalStep()
          :: SELF.role == LEADER || SELF.successor != 0 || MAY_EXCLUDE ->
             select (other : 0 .. MACHINES - 1);
             if
             :: other == self || IS_REDUNDANT(other, BIT(self))
             :: else -> sendRequest()
             fi
          fi
       fi;
       d_step {
         verifyInvariants();
         self = 0;
         other = 0;
         quorum = 0;
         cursor = 0;
         total = 0;
         learned = 0;
         isValid = 0
       }
     }
  od
}
