package io.steadytail.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Spell;
import org.junit.jupiter.api.Test;

class SpellTest {
  private final Spell spell = new Spell(5, 10);

  @Test
  void oneSignOfCalmEndsASpellThatHasNotLasted() {
    spell.note(true, 0);
    spell.note(false, 4);
    spell.note(true, 5);

    assertThat(spell.hasLasted(5)).isFalse();
    assertThat(spell.hasLasted(14)).as("time alone is no sign").isFalse();
  }

  @Test
  void oneThatHasLastedEndsOnlyAfterATimeWithoutTrouble() {
    spell.note(true, 0);
    spell.note(true, 5);
    assertThat(spell.isAcute(5)).isTrue();
    spell.note(false, 6);

    assertThat(spell.isAcute(6)).isFalse();
    assertThat(spell.hasLasted(14)).isTrue();
    spell.note(true, 15);
    assertThat(spell.hasLasted(15)).isFalse();
  }
}
